//! The server-server API, and joining rooms on other servers.
