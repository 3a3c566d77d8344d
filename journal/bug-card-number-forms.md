# X11: some promised forms of card numbers are kept

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** Groups separated by `%5F`, `\u002E` or `\u005F`, a number in `merchant.1042.NUMBER.declined`, and 18-digit Visa numbers were
stored.

**Cause.** The list of escapes was written by enumeration and had gaps. Any number after up to four digits and a dot counted as a fraction.

**Fix.** The escapes are generated from the separators, a part of a dotted name is no decimal number, and Visa has 18 digits too.

**Test.** `TestEveryPromisedFormOfACardNumberIsRedacted`.

**Cost.** By arithmetic, a further 1.1% of random 18-digit IDs are altered.

`TestCardFalsePositiveRate` keeps its samples and limits. It requires the redaction of each valid 18-digit Visa number among them, and counts every other change.
