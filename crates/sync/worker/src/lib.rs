//! Follows the log and answers long polls.
