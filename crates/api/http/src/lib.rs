//! What every HTTP endpoint shares: decoding, authentication and errors.
