# KB34. Second replies are late after a long outage on a narrow link

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** After a 17 s outage on narrow links, second replies take 11 s where 5 s is required, and resumes over a satellite take up to 4.75 s.
The scenario `shops.toml` shows it.

**Cause.** The pacer reopens windows too slowly there.

**To try.** Bound the time for which a session is paced.

**Test.** There is none.
