# Bug 72: a scene of 184 bytes made the importer ask for 4.8 GB

**How it showed.** The importer died for want of memory, where it should have ended with exit code 2.

**Cause.** An accessor with no buffer was believed for up to 2^26 points, and a mesh's triangles were all made before they were held to the scene's limit.

**Fix.** Counts are judged before anything is read. An accessor with no buffer may have only 65,536 items more than its sparse ones. Triangles times instances are held to the
limit first. All reads of one file share a budget, as any number of primitives can name one accessor.

**Test.** `a_small_file_that_claims_a_huge_mesh_is_refused_before_room_is_made_for_it`, in `quayside-import`.

**Cost.** A mesh whose instances would pass the limit is left out whole, and not from some instance on. An accessor may have 2^25 items, which is more than the limit's triangles need.
A small file can still reach that limit with instances, and then takes what any scene of 8 million triangles takes.

**Review.** Any number of buffers could name one file, and each read it anew, so a scene of a megabyte that named itself would ask for gigabytes. A file is now read once (`a_file_that_any_number_of_buffers_name_takes_room_once`).
