# Link previews

## The problem

Element Web asked for a preview of every link and got a 404 for each. A preview makes the server fetch an address that a stranger has chosen,
from inside the operator's network, and parse what comes back.

## Options

The choices are about safety and about what is stored, so only [the result](small-things-for-staff.md) was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is an address checked? | In the HTTP client's resolver, and for literals before each hop. Redirects are followed by our own loop | Resolving first and connecting afterwards, which a second look-up defeats. The client's own redirects, whose check is a second place to forget |
| Which addresses are closed? | All but global unicast, by the list that federation uses. The operator opens ranges | A list of closed ranges that the operator must write |
| Where is the result kept? | In each worker's memory | A table. It would hold which links people read, need rules for restores and erasure, and cost a commit for each link |
| Where is the picture kept? | In the media store, under an id that names its day, so a sweep needs no record | In a worker's memory, where another worker cannot serve it. Under an id that seals the URL, which does not fit in 255 characters. As the user's upload, which nothing ever deletes |
| Is the picture kept as it came? | No. The child process that makes thumbnails shrinks it, which bounds its size and gives its dimensions | Storing up to 10 MiB for each link, and decoding its header in the worker |
| How is HTML read? | `html5gum`'s tokens, on a blocking thread | A tree, whose depth a page chooses |

It is off by default because it changes what the server does to the outside, and tells it of links from encrypted rooms. While it is off, one
worker still lists `previews/` four times a day, so that pictures go after it has been turned off.

## What it meets

| It meets | What it does |
|---|---|
| Forks, readers | It reads no room. A picture's id is random, and is downloaded with a token like any file |
| Removal | It is tied to no message, so a redaction does not reach it. A takedown hides a picture like any file. Text goes after an hour and pictures after a week |
| Credentials | It needs an access token, and sends none |
| Retries | A retry shares the first fetch, or repeats it on another worker |
| Failures | It needs no partition but for the token. A failed media store costs the picture. A restore has nothing to take back |
| Rehearsals | It asks the outlet before each fetch, and the sweep runs only in the real server |
| Size | The manual's table of limits. The store holds nine days of at most 2 GiB for each worker, and their thumbnails |
| Upgrades | They begin at the finalize, since a worker of 0.5.0 would not find the pictures |
| Moves | Synapse's cached previews are not imported |

The guard is tested as a pure function. The fetcher is tested against two servers of the test's own, of which one is allowed, with names that
lead to either, to both, and to one and then the other.
