# BI4. The marks were lost if a new name came with a restart, or a detach found no daemon

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

It shares its cause and fix with [BC2](BC2-detach-forgets-the-marks.md), whose account says how it showed and what tests it.
