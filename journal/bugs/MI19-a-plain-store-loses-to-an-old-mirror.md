# MI19. A plain store lost to a returning mirror

Status: fixed

It shares its cause and fix with [MI1](MI1-abandoned-history-wins.md), whose account says who found it, how it showed and what tests it.
