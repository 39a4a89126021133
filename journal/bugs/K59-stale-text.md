# K59. Some pages say what is no longer true

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

The README's known issues have replaced the list of defects, and no page claims any longer that no known defect gives a wrong answer. The pages have not yet been read against each other for the contradictions that this reading listed.
Older entries of the journal describe the code of their day, and stay as they are.
