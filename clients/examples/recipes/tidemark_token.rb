# frozen_string_literal: true

require 'active_support/core_ext/numeric/time'

# Carries each visitor's token in a cookie. Include it first in ApplicationController.
module TidemarkToken
  extend ActiveSupport::Concern

  # After 2 s every read reflects a write anyway, and a token that is forgotten can do no harm.
  LIFETIME = 10.seconds

  included { prepend_around_action :carry_tidemark_token }

  private

  #: () { () -> void } -> void
  def carry_tidemark_token
    connection = ActiveRecord::Base.connection
    given = cookies.signed[:tidemark_token] || '0'
    # Unlike select_value, execute is never answered from Rails's query cache.
    connection.execute("SELECT tidemark.use_token(#{connection.quote(given)})")
    yield
    seen = connection.execute('SHOW tidemark.token').getvalue(0, 0)
    return if seen == given

    cookies.signed[:tidemark_token] = { value: seen, expires: LIFETIME, httponly: true }
  end
end
