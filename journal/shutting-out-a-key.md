# Shutting out a key

A part's certificate worked until the year 4096, and the only cure for a stolen one was a new authority.

| Option | Why, or why not |
|---|---|
| Short lives | The authority's key would have to be online, and a missed renewal would stop the show |
| A revocation list | It needs the old certificate's serial, and our own manual said to delete that file. TLS checks it only at a handshake, and a thief's connection lasts |
| In the control log | A replica must judge its peers before it has a log to ask |
| **An edition in each certificate, and the least for each part** | One line shuts out all that came before |

The lines are in `authority.pem`, outside its PEM blocks. A file of their own would have to be added to every bundle, unit and Secret, and a part that lacked it would silently trust the thief.
The cost is that the line has to reach each machine, so `status` names those that lack it. Only the connections of the old key are closed.
