# MI4. The good records of a lagging copy were destroyed

Status: fixed

It shares its cause and fix with [MI3](MI3-records-destroyed-unread.md), whose account says who found it, how it showed and what tests it.
