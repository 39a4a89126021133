# MI7. The gateway exited when its directory's XFS disk died

Status: fixed

It shares its cause and fix with [MI9](MI9-roles-are-chosen-once.md), whose account says who found it, how it showed and what tests it.
