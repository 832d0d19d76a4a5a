# Delivery stopped in a failover for collars that had been heard

The `chaos` scenario showed delivery gaps of 3 to 15 s in 5 of 20 database failovers. The withheld downlinks waited for a first contact
that was saved long before.

After it had written a first contact, the owner checked once whether it had loaded every earlier change. If an edit was in progress at
that moment, it forgot the contact until the collar's next report. The standby never learned of it, because contacts raise no revision.

A saved first contact now raises its collar's revision under the ranch's lock, and that is repeated until it succeeds. Owner and standby
then load it like any change, together with every change that was assessed without it. Polling for the contacts of unheard collars would
have needed no write, but would never end for spare collars. The cost is at most one transaction per ranch and half second while collars
are heard for the first time. The revision later came to [list the collars](../store-cost.md#first-contacts), instead of changing their rows.

`test_the_owner_and_the_standby_learn_of_a_first_contact_that_an_edit_preceded` in `tests/storage/test_first_contacts.py` shows it.

## Collars that were never heard

These still get nothing until the database returns. A node without the database cannot know that no other node is saving a change, whose
warnings would assume that the collar holds no fence. The only alternative is to assume that every unheard collar may hold each fence,
which marks every ranch before its collars are fitted ([fence-graphs.md](../fence-graphs.md#the-first-contact)). The takeover test has its
earlier workload again, as an expected failure.

A lease was considered too: deliver once the ranch's [watermark](reports-lost-in-an-outage.md) is overdue, and let the warnings assume
such delivery from then on. It fails for a change that commits just before the outage. That change was assessed without the collar, and
the owner, which has not loaded it, would deliver the fence that it replaced. So the probes of delivery gaps also keep their heard collars.
