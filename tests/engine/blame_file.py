"""Lets a test skip the time that a deadly event is given for a rollback."""
import mmap
import struct

# The histories of src/engine/blame.hpp follow the head, which has the size of the notes, and those.
HEAD, NOTES_SIZE = 64, 8
COUNT, SIZE, GUILTY_AT, STRIKES = 512, 64, 40, 60
TIME_FOR_ROLLBACK_NS = 15 * 60 * 10**9


def skip_time_for_rollback(store):
    """For the next process, every suspect has been guilty for that much longer."""
    (path,) = store.rglob("blame")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        first = HEAD + struct.unpack_from("Q", data, NOTES_SIZE)[0]
        used = [at for at in range(first, first + COUNT * SIZE, SIZE) if data[at + STRIKES]]
        assert used
        for at in used:
            (guilty_at,) = struct.unpack_from("q", data, at + GUILTY_AT)
            struct.pack_into("q", data, at + GUILTY_AT, guilty_at - TIME_FOR_ROLLBACK_NS)
