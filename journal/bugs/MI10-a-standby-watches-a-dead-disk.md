# MI10. A standby on a dead disk never replaced a frozen gateway

Status: fixed

It shares its cause and fix with [MI9](MI9-roles-are-chosen-once.md), whose account says who found it, how it showed and what tests it.
