# Admission

## Problem

A storm multiplies triggers by 30 in three seconds. Accepted triggers must finish, so the only place to shed load is
before the Raft proposal. Capacity depends on trace size, fan-out, cores and disks, so it cannot be a setting, and a
storm under one name must not starve a rare name.

## Options

| Option | Result |
|---|---|
| Estimate capacity as a rate, and water-fill quotas per name each epoch | Rejected on paper. It needs a probing loop to find the capacity, and at 10 times overload one wrong 100 ms epoch admits a second of work. |
| Refuse on the age of the oldest queued item | Rejected on paper. The signal lags by the delay that it measures, with the same overshoot. |
| Limit the backlog to what was recently cleared in 1.5 s, and refuse the heaviest name first | Built. The backlog count rises with each admitted trigger, so there is no blind interval, and no quota is computed. |

Details that matter:

- The throughput estimate counts what *left* the backlog. Counting what was accepted would feed the backlog's own
  growth into its limit, which then diverges.
- The estimate is a maximum over 5 s, and followers feed it from the log. A new leader gets about a second of queued
  triggers at once, and would refuse most of them if it started from the initial limit.
- Traces that wait for a running request, the settle window or a dead host are not backlog. Otherwise one dead agent
  would cause refusals for the whole fleet. They count only against the memory cap.

In the queue model of `controller_test.go`, with offered loads of 10, 2 and 0.1 times capacity and one trigger per
second, the admitted shares are within 8% of 0.45, 0.45, 0.1 and all, at capacities of 2,000/s and 40,000/s.
