# MI8. One damaged block of records stopped every start

Status: fixed

It shares its cause and fix with [MI3](MI3-records-destroyed-unread.md), whose account says who found it, how it showed and what tests it.
