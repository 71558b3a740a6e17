# The alerts assumed fixed targets and frequent scrapes

**Found by** an independent tester (a model).

**How it showed.** With the Kubernetes guide's scrape job, the critical alert for a shard without a leader fired on a healthy cluster. And the alerts that
should outlast their node by a day ended when its pod left service discovery.

**Cause.** That job set no interval, so Prometheus scraped once a minute, and the rule looked for a leader in the last 30 s. The lasting alerts asked for
`up == 0`, and a target that is gone has no `up` at all.

**Fix.** The rule also counts the latest sample. The lasting alerts hold unless `up == 1`. The guide's job scrapes every 10 s, and the rules say what they need.

**Cost.** A node that is removed with one of those alerts keeps it for a day.

**Tests.** Two cases of `alerts-test.yml`, which `AlertRulesTest` runs with promtool.
