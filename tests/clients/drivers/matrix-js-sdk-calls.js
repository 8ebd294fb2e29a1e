// Calls any method of a matrix-js-sdk client that does not sync, as Element's dialogs for email do.

import { serve } from "./lines.js";
import { createClient } from "matrix-js-sdk";

await serve(
  {},
  {
    async call({ name, args, ...options }) {
      try {
        return { ...(await createClient(options)[name](...args)), status: 200 };
      } catch (error) {
        return { error: error.message, ...error.data, status: error.httpStatus };
      }
    },
  },
);
