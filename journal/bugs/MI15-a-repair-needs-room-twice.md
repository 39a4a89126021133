# MI15. A repair needed room for the backlog twice

Status: fixed

It shares its cause and fix with [MI3](MI3-records-destroyed-unread.md), whose account says who found it, how it showed and what tests it.
