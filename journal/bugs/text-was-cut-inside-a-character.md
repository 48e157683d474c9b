# Long text came back spoilt through Google's Node client

Id: G2. Status: fixed.

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** 70 KB of Japanese was written through a gateway, and read back with three replacement characters in the middle. The stored bytes were right.

**Cause.** The gateway sends a large value in chunks of 64 KB. The Node client decodes each chunk as UTF-8 alone, so a character that lay across a cut was spoilt. The protocol allows such a cut, but we promise that this client works.

**Fix.** A cut moves back by up to three bytes, to the start of a character. That does no harm to other values.

**Test.** `ForeignClientsTest.googlesNodeClientWorks` reads back text with characters of two, three and four bytes.

**Cost.** None.
