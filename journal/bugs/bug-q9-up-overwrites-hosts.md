# Bug Q9: `up` wrote loopback over the hosts of a cluster's file

**Who found it.** An independent test that followed up leads.

**How it showed.** `up --data show`, on a folder that `init` had made for three machines, left every part at 127.0.0.1, with no word.

**Cause.** `up` plans its parts anew at each start, and saves the file. It never asked whose file that was.

**Fix.** It refuses a file in which any part has another host, with exit code 2, and says how to go on. To keep a copy of the old file was rejected: the machines' parts would still have been started here, on empty disks, beside the real store.

**Test.** `up_leaves_the_file_of_several_machines_as_it_is`.

**Cost.** To run such a world on one computer, its hosts must first be edited.
