# MI2. A clean stop overwrote the true store

Status: fixed

It shares its cause and fix with [MI1](MI1-abandoned-history-wins.md), whose account says who found it, how it showed and what tests it.
