//! Takes the place of the standard printing macros in this crate.
//!
//! Those panic once their reader has gone, as in `halyard admin restore | head`. That would end a
//! command halfway through its work. These drop the output instead, and the command goes on.

use std::{
    fmt::Arguments,
    io::{ErrorKind, Write},
};

pub fn print_to(mut stream: impl Write, text: Arguments) {
    if let Err(error) = stream.write_fmt(text) {
        assert!(error.kind() == ErrorKind::BrokenPipe, "cannot print: {error}");
    }
}

macro_rules! print {
    ($($text:tt)+) => { $crate::printing::print_to(std::io::stdout(), format_args!($($text)+)) };
}

#[macro_export]
macro_rules! println {
    ($($text:tt)+) => {
        $crate::printing::print_to(std::io::stdout(), format_args!("{}\n", format_args!($($text)+)))
    };
}

macro_rules! eprintln {
    ($($text:tt)+) => {
        $crate::printing::print_to(std::io::stderr(), format_args!("{}\n", format_args!($($text)+)))
    };
}
