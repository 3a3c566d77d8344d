// Patterns are relative to the root of the repository, where .ci/lint runs ESLint.
'use strict';

const js = require('@eslint/js');
const globals = require('globals');

const WEB_UI = 'internal/api/webui/**/*.js';

module.exports = [
  js.configs.recommended,
  { rules: { eqeqeq: ['error', 'smart'], 'no-var': 'error', 'prefer-const': 'error' } },
  { files: [WEB_UI], languageOptions: { globals: globals.browser } },
  { ignores: [WEB_UI], languageOptions: { sourceType: 'commonjs', globals: globals.node } },
];
