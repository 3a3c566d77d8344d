# A118: a slow host makes a healthy one `still_running`

`TestSimulation` found it, with seed 7002185 at f58f6dd. It was not shown on the real programs.

- **Symptom:** At the deadline a trace listed the slow host, and also the healthy host of its last record.
- **Cause:** The entry stands for the hosts that have had no time to verify that record. The leader assumed that each host lags by 1.5 s, although all but the slow one had verified it.
- **Fix:** The entry is omitted if the status lists every host that has not verified the record. At least one is then listed, so no trace becomes `complete`. Another round still follows.
- **Test:** `TestSlowHostAloneIsListedIfTheOthersHaveVerifiedALateRecord`. The seed also passes at f58f6dd with this change.
- **Cost:** One pass over the hosts for a trace that meets its deadline with such a record. Not measured.
