# Notifications that always progress

## Problem

In release 0.2.0 a destination had one cursor, and one attempt could be many sends: several mailboxes, several parts of an SMS, or
1,000 events in one request. If any of them failed, the cursor stayed, and the whole attempt repeated for ever. Those who worked
got the same message again and again, and nobody got the later events.

## Decision

One attempt is one send: one message to one recipient, which has its own cursor, lease and failure count.

| Question | Chosen | Rejected |
|---|---|---|
| Finding a URL's recipients | The target lists of Apprise's plugins, checked against `len(plugin)`. 114 of the plugins' counts use `targets`. A new URL that fails the check is refused. | Refusing every URL with two recipients would leave the stored ones broken. Apprise's own record of delivered targets lasts only for one call, so it does not survive a node's death. |
| When to split a URL | The sending node replaces a placeholder row. That also serves the migration and a restore, which run only SQL. | Splitting in the API would need the same step in three places. |
| A long text | It is shortened to one part, down to counts. | Sending every part would make 5,000 escapes thousands of SMS. |
| An unknown size limit | After any failure the next message has a quarter of the size. Below 512 bytes it starts again from the full size. A 413 is retried at once. | Reacting only to 413 misses SMTP's 552, which Apprise does not report, and receivers that close the connection. |
| A recipient that never works | It is retried for ever, and the tenth failure is an event for the others. | Dropping its events would lose escapes during an outage of the mail server. |
| Markup in names | Full-width characters, in every service but email. | Escaping for each service: Apprise 2.5 does it for Slack, but Mattermost has no escape for `@channel`. |

A delayed `herd_ready` is checked against the herd when it is sent. Looking for a later event instead would not work, because
saving a new fence appends none.
