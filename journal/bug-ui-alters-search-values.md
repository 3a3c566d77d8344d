# U20, U21: the web UI shifts a time, and its filter misses a small number

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

| | U20 | U21 |
|---|---|---|
| Symptom | Resubmitting the search form moved a `from` in the repeated hour of a daylight saving change by one hour. | The span filter found no `small=0.0000001`, the text form of search. |
| Cause | The input holds a local time, which is ambiguous then. | JavaScript formats that double as `1e-7`. |
| Fix | An unchanged input keeps the time of the URL. | A double also matches by value. |
| Test | `TestWebUIKeepsATimeInARepeatedHour` | `TestWebUIFilterFindsADoubleInDecimalNotation` |

**Cost.** None.
