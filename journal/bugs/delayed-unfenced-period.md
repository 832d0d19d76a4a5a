# Delayed webhooks removed an unfenced walk from the proof

**Found by** an independent tester: three `not_entered` reports and the following `contained` one all got 204, and the proof had no `unfenced` incident.

**Cause.** Unfenced periods came only from the saved contacts. A backlog left one contact for all four reports, and an overtaken report changes no contact.

**Fix.** The first `not_entered` report of a version that is over 5 s late is committed, like any overtaken one, before its webhook succeeds. If no period covers its time, it moves
the start of that version's period, or adds a period that lasts until the latest contact. Keeping every contact was rejected, because it helps no overtaken
report and gives a walk the times of its webhooks.

**Cost.** One more commit for each such webhook. An added period can end later than the walk did, so such
periods have `is_uncertain`. A reviewer showed that the first fix stated them as certain, and let a slow clock start them before their edit. A walk that is over
when its reports arrive raises no `animal_unfenced`, and a report that is over an hour late adds no period.

**Test.** `test_delayed_reports_of_a_walk_give_its_unfenced_period`.
